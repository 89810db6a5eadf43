"""Writes real embeddings for `tiermem-bench search --embeddings FILE`.

The texts are the sentences of the docstrings and comments of Python's standard library, and the
model is all-MiniLM-L6-v2. Each line of the output is a JSON object with `text` and `embedding`.

    pip install huggingface_hub numpy onnxruntime "tokenizers<0.23"
    python embed_sentences.py 20500 > sentences.jsonl
"""

import json
import random
import re
import sys
import sysconfig
from pathlib import Path

import numpy as np
import onnxruntime
from huggingface_hub import hf_hub_download
from tokenizers import Tokenizer

MODEL = "Xenova/all-MiniLM-L6-v2"
SENTENCE_PATTERN = re.compile(r"[A-Z][a-z]+(?: [\w,'()-]+){4,30}\.")


def collect_sentences(count: int) -> list[str]:
    sentences: set[str] = set()
    for path in Path(sysconfig.get_path("stdlib")).rglob("*.py"):
        text = re.sub(r"[\s#]+", " ", path.read_text(errors="ignore"))
        sentences.update(SENTENCE_PATTERN.findall(text))
    return random.Random(0).sample(sorted(sentences), min(count, len(sentences)))


def print_embeddings(sentences: list[str]) -> None:
    tokenizer = Tokenizer.from_file(hf_hub_download(MODEL, "tokenizer.json"))
    tokenizer.no_padding()
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(hf_hub_download(MODEL, "onnx/model.onnx"), options)
    for text in sentences:
        ids = np.array([tokenizer.encode(text).ids])
        inputs = {"input_ids": ids, "attention_mask": ids * 0 + 1, "token_type_ids": ids * 0}
        embedding = session.run(None, inputs)[0][0].mean(axis=0).astype(float)
        print(json.dumps({"text": text, "embedding": embedding.round(6).tolist()}))


print_embeddings(collect_sentences(int(sys.argv[1])))
