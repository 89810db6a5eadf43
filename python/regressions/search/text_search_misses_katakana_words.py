"""search.md: in "scripts without spaces, each pair of adjacent letters is one word, and a query of
one letter finds that letter".

Trigger: Japanese texts have compounds in katakana, and the queries are their parts.

Expected: each query finds its text. With --control, the same words are written in hiragana.
"""

import tiermem
from harness import run_main, start_cluster

# "I like cherry tomatoes" and "tomato"; "meet at the hotel front desk" and "hotel"; one letter.
CASES = [("ミニトマトが好き", "トマト"), ("ホテルフロントで会う", "ホテル"), ("カメラ", "カ")]
HIRAGANA_BY_KATAKANA = {code: code - 0x60 for code in range(0x30A1, 0x30F7)}


def reproduce_bug(is_control: bool) -> bool:
    table, miss_count = HIRAGANA_BY_KATAKANA if is_control else {}, 0
    with start_cluster(shard_count=1) as cluster:
        for index, case in enumerate(CASES):
            text, query = (part.translate(table) for part in case)
            group = cluster.client.group("bela", f"notes-{index}")
            group.commit(puts={"note": tiermem.Put(b"", text=text)})
            hit_count = len(group.search(text=query).hits)
            print(f"{query!r} in {text!r}: expected 1 hit, actual {hit_count}")
            miss_count += hit_count != 1
    return miss_count > 0


run_main(reproduce_bug)
