# JS-18: a worker thread used the token of the main thread

A model tester started a `Worker` with the `TIERMEM_TOKEN` of another tenant. It read and overwrote the data of the main thread's tenant, because the addon read the environment of the process,
while the `process.env` of a worker is a copy.

TypeScript now passes its variables to `ClientCredentials::resolve_from`, which reads no others. That covers the token, its file, the CA certificate, the credentials directory and the server name,
and the refusal of an empty token variable. There is no cost. The test is "with TLS, a token is limited, also in a worker thread" in `client.test.ts`.
