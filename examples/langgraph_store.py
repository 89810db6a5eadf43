"""Long-term memory with a filter, semantic search and a TTL.

It needs `tiermem up` and `pip install './python[langgraph]'`, but no API key.
"""

import zlib
from collections.abc import Sequence

import tiermem
from tiermem.langgraph import TiermemStore

DIMENSION_COUNT = 256


def embed_texts(texts: Sequence[str]) -> list[list[float]]:
    """Count hashed words. Pass any LangChain `Embeddings` instead for a real model."""
    vectors = [[0.0] * DIMENSION_COUNT for _ in texts]
    for vector, text in zip(vectors, texts, strict=True):
        for word in text.lower().split():
            vector[zlib.crc32(word.encode()) % DIMENSION_COUNT] += 1
    return vectors


def main() -> None:
    with tiermem.Client() as client:
        store = TiermemStore(
            client,
            namespace="example-store",
            index={"dims": DIMENSION_COUNT, "embed": embed_texts, "fields": ["text"]},
        )
        print(f"{len(store.search(('bela',)))} memories from earlier runs")

        memories = ("bela", "memories")
        store.put(memories, "seat", {"text": "prefers a window seat", "topic": "travel"})
        store.put(memories, "food", {"text": "is allergic to peanuts", "topic": "health"})
        store.put(memories, "gate", {"text": "departs from gate 12", "topic": "travel"}, ttl=60)

        for item in store.search(("bela",), query="which seat", filter={"topic": "travel"}):
            print(f"{item.score:.2f} {item.value['text']}")


if __name__ == "__main__":
    main()
