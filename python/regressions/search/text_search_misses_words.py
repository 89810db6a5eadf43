"""search.md: "A text search splits words at spaces and punctuation, and ignores case and accents."

Trigger: ordinary texts with a trademark sign, invisible format characters, non-ASCII punctuation,
Turkish letters, Arabic or Hebrew vowel marks, and Thai or hiragana words.

Expected: each text is found by its words, and not by other words. With --control, the texts have
ASCII punctuation and Latin accents.
"""

import tiermem
from harness import run_main, start_cluster

# The description, the stored text, the text of the search, and whether it is a hit.
CASES = [
    ("trademark sign", "Acme\u2122 blender", "acme", True),
    ("footnote mark", "Lisbon\u00b9 is sunny", "lisbon", True),
    ("left-to-right mark", "Bela\u200e wrote", "bela", True),
    ("bidirectional isolate", "\u2068Bela\u2069 wrote", "bela", True),
    ("soft hyphen", "Donau\u00addampfer", "donaudampfer", True),
    ("left quotation mark as apostrophe", "Bela\u2018s trip", "bela", True),
    ("middle dot", "Lisbon\u00b7Porto", "porto", True),
    ("Arabic comma", "10\u060c20", "20", True),
    ("Turkish case", "Işık", "ışık", True),  # noqa: RUF001
    ("Turkish upper case", "KIRMIZI", "kırmızı", True),  # noqa: RUF001
    ("Arabic vowel marks", "مُحَمَّد", "محمد", True),
    ("Hebrew vowel marks", "שָׁלוֹם", "שלום", True),
    ("Thai: cat and dog", "แมว", "หมา", False),
    ("hiragana: cherry and car", "さくら", "くるま", False),
]
CONTROL_CASES = [
    ("apostrophe", "Bela's trip", "bela", True),
    ("Latin accents", "São Paulo", "SAO", True),
    ("cat and dog", "gato", "cachorro", False),
]


def main(is_control: bool) -> bool:
    wrong_count = 0
    with start_cluster() as cluster:
        for description, text, query, is_expected in CONTROL_CASES if is_control else CASES:
            group = cluster.client.group("bela", description)
            group.commit(puts={"note": tiermem.Put(b"", text=text)})
            is_hit = bool(group.search(text=query).hits)
            wrong_count += is_hit != is_expected
            print(f"{description}: expected: hit={is_expected}; actual: hit={is_hit}")
    return wrong_count > 0


run_main(main)
