"""search.md: each Chinese character is one word. An upgrade must not hide documents.

Trigger: a text has Kangxi radicals, which text that is extracted from PDF files often has in place
of the identical Chinese characters, or a squared unit or word. 95fe88a6 finds all these texts.

Expected: each query finds its text. With --control, the texts are in NFKC.
"""

import unicodedata

import tiermem
from harness import run_main, start_cluster

CASES = [
    ("\u2f47\u2f49", "日月"),
    ("我的\u2f9e", "車"),
    ("\u2f00個\u2f08", "人"),
    ("\u2f24\u2f2d", "\u2f24\u2f2d"),
    ("5 \u338f", "kg"),
    ("\u337f", "株式会社"),
]


def main(is_control: bool) -> bool:
    with start_cluster() as cluster:
        missed_count = 0
        for index, (text, query) in enumerate(CASES):
            if is_control:
                text, query = (unicodedata.normalize("NFKC", item) for item in (text, query))
            group = cluster.client.group("bela", f"case-{index}")
            group.commit(puts={"note": tiermem.Put(b"", text=text)})
            hit_count = len(group.search(text=query).hits)
            print(f"text {text!a}, query {query!a}: expected 1 hit, actual {hit_count}")
            missed_count += hit_count != 1
        return missed_count > 0


run_main(main)
