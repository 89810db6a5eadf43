"""Derives each value and its search fields from a seed, so that a history holds no payloads."""

import functools
import json
import random
import zlib
from typing import Any

Json = dict[str, Any]

DIMENSION_COUNT = 24
WORDS = [f"word{index}" for index in range(40)]
TOPICS = ["travel", "food", "work", "music"]
TRACE_NAME = "log"


def create_data(seed: int, size: int) -> bytes:
    return random.Random(seed).randbytes(size)


@functools.cache
def hash_data(seed: int, size: int, offset: int = 0) -> int:
    return zlib.crc32(create_data(seed, size)[offset:])


def draw_vector(generator: random.Random) -> list[float]:
    """Each component is exact as a 32-bit float."""
    return [generator.randrange(-4096, 4097) / 4096 for _ in range(DIMENSION_COUNT)]


@functools.lru_cache(200_000)
def create_search_fields(seed: int) -> Json:
    generator = random.Random(seed)
    return {
        "embedding": draw_vector(generator),
        "text": " ".join(generator.choices(WORDS, k=generator.randint(1, 12))),
        "attributes": {"rank": generator.randrange(100), "topic": generator.choice(TOPICS)},
    }


def hash_search_fields(embedding: list[float], text: str, attributes: Json) -> int:
    return zlib.crc32(json.dumps([embedding, text, attributes], sort_keys=True).encode())
