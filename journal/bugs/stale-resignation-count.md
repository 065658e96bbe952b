# An earlier outage delayed the resignation of a partitioned controller

**Found by** an independent tester (a model) of the core.

**Symptom.** After an outage of 45 s had ended, a controller without links to the nodes won an election, and nothing failed over for 75 s.

**Cause.** Each resignation doubles the next one's timeout. A connected controller reset only its own copy of the count, so its successor inherited the stored one.

**Fix.** The count exists only in the leader record, and a renewal stores the reset.

**Test.** `ResignationTest.EarlierResignationsDoNotDelayThatOfANewController`. Its first version passed without the fix: every controller missed the same nodes, so none resigned.
