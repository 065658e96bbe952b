# Removing holds or tags, or completing uploads, used up a full cluster's reserve

**Found by** an independent tester (a model) of the operator's tools. A range had 300,000 small objects, and 8,000 with 2 KB of metadata. On the full
cluster, 1,400 to 3,700 removals of a hold left no free zone, and every DELETE failed. About 1,500 completions of uploads with 4.5 KB of attributes did the same.

**Cause.** A removal needs no admission, but writes all attributes of its object into a new run. Mutations wait for a merge once half a zone
is garbage, and that was estimated as the number of dead entries times the mean size of an entry. Here the dead ones were 20 to 45 times as large.
A completion copies the attributes too, and dead entries of uploads were not counted at all.

**Fix.** In a shortage of zones, mutations also wait once the runs after the oldest hold half a zone. That is an upper bound of what is stored twice,
whichever requests wrote it, and a new owner computes the same figure. The wait ends [if no merge can get a zone](deletes-wait-for-a-blocked-merge.md).

**Not built.** An exact count of dead bytes would need the size of every replaced entry, and mutations read no block. Admitting removals
like writes would keep a full cluster from deleting held objects.

**Cost.** In a shortage, deletes can wait for a merge of the whole index that frees little. In the tester's cases, 8,000 removals then took 67 s and 8,000 completions 72 s,
in one run each on a loaded machine. All succeeded, as did every DELETE.

**Tests.** `IndexQuotaTest`.
