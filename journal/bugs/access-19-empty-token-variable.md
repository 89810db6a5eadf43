# ACCESS-19: an empty token variable acted as the admin

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** After a failed `export TIERMEM_TOKEN=$(...)`, `rm -r` deleted a namespace of the tenant `default`.
- **Cause:** `ClientCredentials::resolve` took an empty variable for an unset one, and went on to `admin.token`.
- **Fix:** An empty `TIERMEM_TOKEN` or `TIERMEM_TOKEN_FILE` is an error if a later source has a token. All clients share that function. Without a later source the call has no token, as before, so a configuration file with an empty value still works on loopback.
- **Tests:** `empty_token_variable_selects_no_other_token`, `test_empty_token_variable_does_not_act_as_the_admin`; `user/empty_token_variable_acts_as_admin`.
- **Cost:** A script that cleared the variable with `TIERMEM_TOKEN=` must unset it.
