"""The ranking of docs/guide/search.md by brute force, with a tolerance for 32-bit floats."""

import bisect
import math
import operator

from items import Json

Key = tuple[str, str]  # The group and the name of an object
TOLERANCE = 2e-5
FUSION_DEPTH = 100


def is_selected(name: str, fields: Json, request: Json) -> bool:
    if condition := request.get("filter"):
        topic, rank = fields["attributes"]["topic"], fields["attributes"]["rank"]
        if topic == condition["topic"]["$ne"] or rank < condition["rank"]["$gte"]:
            return False
    return name.startswith(request.get("name_prefix", ""))


def score_vector(query: list[float], embedding: list[float], metric: str) -> float:
    if metric == "l2":
        return -math.dist(query, embedding)
    product = sum(map(operator.mul, query, embedding))
    return product if metric == "dot" else product / math.hypot(*query) / math.hypot(*embedding)


def score_texts(query: str, objects: dict[Key, Json]) -> dict[Key, float]:
    texts = [fields["text"].split() for fields in objects.values()]
    mean_length = sum(map(len, texts)) / len(texts) if texts else 1
    scores: dict[Key, float] = {}
    for word in query.split():
        match_count = sum(word in words for words in texts)
        weight = math.log1p((len(texts) - match_count + 0.5) / (match_count + 0.5))
        for key, fields in objects.items():
            words = fields["text"].split()
            if count := words.count(word):
                divisor = count + 1.2 * (0.25 + 0.75 * len(words) / mean_length)
                scores[key] = scores.get(key, 0) + weight * count * 2.2 / divisor
    return scores


def compute_score_bounds(rankings: list[dict[Key, float]]) -> dict[Key, list[float]]:
    """Return the lowest and the highest valid score of each candidate."""
    if len(rankings) == 1:
        return {key: [score - TOLERANCE, score + TOLERANCE] for key, score in rankings[0].items()}
    bounds: dict[Key, list[float]] = {}
    for scores in rankings:
        negated = sorted(-score for score in scores.values())
        for key, score in scores.items():
            worst_rank = bisect.bisect_right(negated, TOLERANCE - score)
            best_rank = bisect.bisect_left(negated, -TOLERANCE - score) + 1
            sums = bounds.setdefault(key, [-1e-7, 1e-7])
            for index, rank in enumerate([worst_rank, best_rank]):
                sums[index] += 1 / (60 + rank) if rank <= FUSION_DEPTH else 0
    return bounds


def is_ranking_valid(objects: dict[Key, Json], request: Json, hits: list[Json]) -> bool:
    """`objects` has the search fields of the searched groups."""
    keys = [(hit["group"], hit["object"][0]) for hit in hits]
    page = slice(request["offset"], request["offset"] + request["limit"])
    selected = {key for key, fields in objects.items() if is_selected(key[1], fields, request)}
    rankings = []
    if vector := request.get("vector"):
        metric = request["metric"]
        rankings.append(
            {key: score_vector(vector, objects[key]["embedding"], metric) for key in selected}
        )
    if "text" in request:
        scores = score_texts(request["text"], objects)
        rankings.append({key: scores[key] for key in selected & scores.keys()})
    if not rankings:
        return keys == sorted(selected)[page] and all(hit["score"] is None for hit in hits)
    bounds = compute_score_bounds(rankings)
    order = [(-hit["score"], key) for hit, key in zip(hits, keys, strict=True)]
    if order != sorted(order) or len(set(keys) & bounds.keys()) != len(keys):
        return False
    if not all(bounds[key][0] <= -negated <= bounds[key][1] for negated, key in order):
        return False
    lows, highs = (
        sorted((pair[index] for pair in bounds.values()), reverse=True)[page] for index in (0, 1)
    )
    if len(hits) != len(lows):
        return False
    return not request.get("exact", True) or all(
        low <= hit["score"] <= high for low, hit, high in zip(lows, hits, highs, strict=True)
    )
