# HTTP-5: a follower applied the admission timeout to the whole request

Found by a model tester. The cause, fix, test and cost are those of [API-14](api-14-forwarded-deadline.md).
