"""`replace_items` on an `EncryptedSession` stores plaintext, which that session then never returns.

Promise OA4 and OA3: the guide offers `EncryptedSession` and `get_snapshot` with `replace_items`.
After an acknowledged replacement, `get_items` returns the new items, and none is stored as
plaintext. A refusal that keeps the history passes. With --control, a codec encrypts the items.
"""

import asyncio
import json

from agents.extensions.memory import EncryptedSession
from cryptography.fernet import Fernet

import tiermem
from harness import run_main, start_cluster
from tiermem.openai_agents import TiermemSession

KEY = Fernet.generate_key()
HISTORY = [{"role": "user", "content": f"secret {index}"} for index in range(6)]
SUMMARY = [{"role": "user", "content": "summary of the secrets"}]


class EncryptionCodec:
    def encode(self, item):
        return Fernet(KEY).encrypt(json.dumps(item).encode()).decode()

    def decode(self, value):
        return json.loads(Fernet(KEY).decrypt(value))


async def replace_history(client, is_control):
    if is_control:
        session = TiermemSession("chat", client, codec=EncryptionCodec())
    else:
        session = EncryptedSession("chat", TiermemSession("chat", client), KEY.decode())
    await session.add_items(HISTORY)
    expected = SUMMARY
    try:
        snapshot = await session.get_snapshot()
        print(f"get_snapshot returns the items: {snapshot.items == HISTORY}")
        await session.replace_items(SUMMARY, if_version=snapshot.version)
    except (tiermem.TiermemError, AttributeError, TypeError) as error:
        print(f"the replacement was refused: {error!r}")
        expected = HISTORY
    actual = await session.get_items()
    (page,) = client.group("openai-agents", "chat").read(ranges=[tiermem.RangeRead()]).ranges
    plaintexts = [stored.data for stored in page.objects if b"secret" in stored.data]
    print(f"get_items\n  expected: {expected}\n  actual:   {actual}")
    print(f"stored plaintext\n  expected: []\n  actual:   {plaintexts}")
    return actual != expected or plaintexts


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        return asyncio.run(replace_history(cluster.client, is_control))


run_main(reproduce_bug)
