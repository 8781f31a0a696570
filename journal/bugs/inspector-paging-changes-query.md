# The inspector's paging changed column names and errors

- **Found by:** a model that tested the inspector in a browser.
- **Symptom:** A repeated column showed as `id:1`, error positions were wrong, and an invalid query returned rows.
- **Cause:** Every query ran as a subquery.
- **Fix:** The page first runs the query as typed. Only for a streamed result does it use the subquery, with the
  original names.
- **Test:** `InspectorTest#queryShowsTheColumnsAndErrorsOfTheApi`.
- **Cost:** A large query starts once more per refresh.
