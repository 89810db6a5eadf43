# JS-17: a commit stored its second stream truncated

A model tester gave a commit two `Readable`s with `data` listeners. The commit read its sources in turn, and the second one dropped its chunks until then. The commit succeeded.

`commit` now adds a `readable` listener to each Node.js stream before its first `await`, which stops the flow; the other listeners still get each chunk. `pause` would not survive a later `pipe`.
A stream that has already passed chunks to a listener, or has been read to its end, is refused with `InvalidArgumentError`. There is no cost in speed.

The tests are "streams with listeners" and "a stream that other code has consumed" in `client.test.ts`.
