"""Session classes as applications write them around a `TiermemSession`."""

import asyncio
import base64
import contextvars
import functools
import json
from contextlib import suppress

from agents.extensions.memory import EncryptedSession

from tiermem import TiermemError
from tiermem.openai_agents import TiermemSession

DISPATCHERS = {
    "inline": lambda call: call,
    "shielded": asyncio.shield,
    "empty context": lambda call: contextvars.Context().run(asyncio.create_task, call),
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


class AuditingProxySession(ProxySession):
    async def add_items(self, items):
        await self.target.add_items(items)


class SingleAppendsMixin:
    async def add_items(self, items):
        for item in items:
            await super().add_items([item])


class PoppingClearMixin:
    async def clear_session(self):
        while await self.pop_item():
            pass


class SuppressedErrorMixin:
    async def clear_session(self):
        with suppress(TiermemError):
            await super().clear_session()


class SoftDeletionMixin:
    hidden_count = 0

    async def get_items(self, limit=None):
        return (await super().get_items(limit))[self.hidden_count :]

    async def clear_session(self):
        self.hidden_count = len(await super().get_items())


class CacheMixin:
    cached_items = None

    async def get_items(self, limit=None):
        if self.cached_items is None:
            self.cached_items = await super().get_items()
        return self.cached_items[-(limit or 0) :]

    async def add_items(self, items):
        await super().add_items(items)
        self.cached_items += items

    async def clear_session(self):
        self.cached_items = []
        await super().clear_session()


class WindowSession(TiermemSession):
    async def get_items(self, limit=None):
        return (await super().get_items(limit))[-2:]


class ObservedReadsSession(TiermemSession):
    async def get_items(self, limit=None):
        return await super().get_items(limit)


def combine_classes(*bases):
    return type("CustomSession", bases, {})


def override_instance_method(session):
    @functools.wraps(session.add_items)
    async def add_items(items):
        await TiermemSession.add_items(session, items)

    session.add_items = add_items
    return session


def encrypt_session(session, session_type=EncryptedSession):
    return session_type("chat", session, encryption_key="key")
