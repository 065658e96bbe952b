# One zone header of another drive made a whole drive foreign

**Found by** an independent tester (a model) of the storage layer, by reading. A unit test reproduced it.

**Cause.** `identify_drive` required the same drive id in every header, so one misdirected write took all replicas of a drive out of service.

**Fix.** The id in more than half of the headers identifies the drive. Other zones count as destroyed, so a replica that they replaced is
unknown rather than absent. Without a majority the drive stays foreign.

**Test.** `DriveAdmissionTest.OneZoneOfAnotherDriveCostsOnlyThatZone`.
