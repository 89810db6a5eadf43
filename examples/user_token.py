"""A platform gives an agent one hour of access to the memory of one user.

Start a cluster with `tiermem up`, and run this program twice.
"""

from datetime import timedelta

import tiermem

platform = tiermem.Client()  # Any token of the tenant suffices.
token = platform.sign_token(namespace="example-bela", expires_in=timedelta(hours=1))

agent = tiermem.Client(token=token)
result = agent.group("example-bela", "visits").commit(appends={"log": [b"visit"]})
print(f"This is visit {result.first_offsets['log'] + 1}. I see {list(agent.list_namespaces())}.")
try:
    agent.group("example-ada", "visits").stat()
except tiermem.PermissionDeniedError as error:
    print("The memory of another user is closed:", error)
