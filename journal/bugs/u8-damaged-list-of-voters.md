# U8: a flipped bit in `consensus/members` was blamed on the cluster's file

**Found by** the search of 0.3.0, by models that read and ran it.

The file has no checksum, and the node refused to start, saying that the voters had changed. `Roster` now also reads the voters that Ratis has logged. If those agree with the cluster's file, it writes
`members` again and warns. Otherwise the message names the file. `RecoveryTest.aDamagedListOfMembersIsWrittenAgain` fails without that.
