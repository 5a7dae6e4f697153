# A chart that was rendered and applied could not be upgraded

**Found by** a reading of the documents, where it was a known issue.

**Cause.** The roll's Job is named by the revision, which is always 1 for `helm template`, and a Job cannot be changed.

**Fix.** At revision 1 the name also has a digest of the values.

**Tests.** `test_a_chart_that_is_only_rendered_has_a_new_job_for_each_change`, and `./dev test kubernetes`.
