# A sound footer of 0.5.0 counted as damaged

**Found by** an independent tester (a model), who read the new checksum of footers.

**How it showed.** Iceberg's readers failed on a few files of tables with one column, and those tables were copied again.

**Cause.** A `)` eight bytes after `(build ` was taken as the sign of a checksum. In such a file that byte is part of the footer's length.

**Fix.** The earlier form is known by its own `)`, after one digit.

**Test.** `FooterChecksumTest`.
