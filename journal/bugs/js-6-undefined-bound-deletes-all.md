# JS-6: an undefined bound deleted all objects

`deleteRanges: [{ prefix: user.id }]` with an undefined ID deleted every object of the group. A bound that is present must now be a string; `{}` still selects all.
The test is "an undefined prefix deletes no range" in `client.test.ts`.
