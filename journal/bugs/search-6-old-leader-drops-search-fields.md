# SEARCH-6: an old leader acknowledges a commit and drops its search fields

Three model testers found it in 95fe88a6. During the rolling upgrade from f5579644, a put with an embedding, text or attributes succeeded, and no search ever found the object.
A read of search fields returned the value instead.

**Cause.** Only a new leader checked the cluster version. An old node ignores the unknown protobuf fields `Put.search` and `ObjectRead.search_fields`, and no client checked anything.

**Fix.** `Routing` reports the active cluster version and the newest one of the build. A request with such a field has a `Requirement` (`tiermem-client/src/requirement.rs`), which each
attempt checks before it sends. The forwarder, the command line, MCP, Python and TypeScript all use that client. A write needs the active version; a read needs only a receiver that knows the field.
Nodes of 95fe88a6 report no version. The client tells them from those of f5579644 by `Routing.time_bounds`, because `GetVersions` needs the admin role.

**The other request fields since f5579644.** `CreateTokenRequest.limited` makes an old node refuse. `assume_no_other_quorum` and `archive_service_count` only answer checks that an old node does not make.
`base_map_version` is an optimization, and the new calls are `UNIMPLEMENTED` there. Of the response fields, only `search_field_size` changes the meaning of others (EXPORT-21).

**Tests.** `requirements.rs` among the tests of the client.

**Cost.** None once the client has seen the version. Against nodes of 95fe88a6, each request with search fields takes one more round trip.

**Limit.** A node of 95fe88a6 that forwards a call to a leader of f5579644 still drops the fields, because neither runs this code.
