"""Session classes as applications write them around a `TiermemSession`."""

import asyncio
import base64
import json

from agents.extensions.memory import EncryptedSession

DISPATCHERS = {
    "inline": lambda call: call,
    "thread": lambda call: asyncio.get_running_loop().run_in_executor(None, asyncio.run, call),
}


class Base64Codec:
    def encode(self, item):
        return base64.b64encode(json.dumps(item).encode()).decode()

    def decode(self, value):
        return json.loads(base64.b64decode(value))


class DelegatingSession:
    """Runs each call on a new session, and has another session ID than that."""

    session_id, session_settings = "alias", None

    def __init__(self, open_session, dispatch_call):
        self.open_session, self.dispatch_call = open_session, dispatch_call

    async def get_items(self, limit=None):
        return await self.dispatch_call(self.open_session().get_items(limit))

    async def add_items(self, items):
        await self.dispatch_call(self.open_session().add_items(items))

    async def pop_item(self):
        return await self.dispatch_call(self.open_session().pop_item())

    async def clear_session(self):
        await self.dispatch_call(self.open_session().clear_session())


class ProxySession:
    """Forwards every attribute, including the hooks of the SDK."""

    def __init__(self, target):
        self.target = target

    def __getattr__(self, name):
        return getattr(self.target, name)


class SingleAppendsMixin:
    async def add_items(self, items):
        for item in items:
            await super().add_items([item])


class PoppingClearMixin:
    async def clear_session(self):
        while await self.pop_item():
            pass


class WindowMixin:
    async def get_items(self, limit=None):
        return (await super().get_items(limit))[-4:]


def combine_classes(*bases):
    return type("CustomSession", bases, {})


def encrypt_session(session):
    return EncryptedSession("chat", session, encryption_key="key")
