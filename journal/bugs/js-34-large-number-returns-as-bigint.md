# JS-34: a large number returned as an unequal bigint

A model tester stored `Date.now() * 1e6` as an attribute. `JSON.stringify` pads the shortest digits with zeros, and since [JS-21](js-21-large-integers-are-rounded.md) those were read as an exact integer.

A `number` that is an unsafe integer is now written with an exponent, in attributes and in filters. `TiermemStore` keeps the padded digits in both, so its filters still match existing items.

An attribute that 95fe88a6 has written this way cannot be told from an ID that Python has written. It returns as a `bigint`, and an equality filter needs `BigInt(String(value))`, until the object is written again.

The tests are "an unsafe integer that is a number" in `client.test.ts`, and "an unsafe integer keeps the attribute" in `store.test.ts`.
