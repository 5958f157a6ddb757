# A copy of the bucket that was made while nodes ran does not restore

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The bucket was copied prefix by prefix under traffic, and put back later. Every read got `57P03`, `status` named a slot that was missing or did not fit, and `verify` printed a stack trace. No answer was wrong. A copy that was made after `down` restored.

**Cause.** The copy's version log was ahead of its metalog. The manual did not say that a backup must be of one instant.

**Change.** The manual now says how to back up and how to start over, and commands print the damage in one line. Such a copy still does not restore: it lacks commits that its tables hold, and with PostgreSQL a restore copies every table again anyway. This has no test.
