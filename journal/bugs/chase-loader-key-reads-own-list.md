# A loader's key read the bank's own list and had records scored (fixed)

**Found by** the tester of open leads, a model, on real processes.

**Showed as** exit 0 for `aloof results --bank` and `aloof score` with a loader's key. The second sent a record's values to the other bank.

**Cause** The administrator's folder and each loader's key have the same role, and nothing compared the calls' roles with the manual.

**Fix** Both calls admit that role only from the site's own folder.

**Test** `RolesTest` lists every call and route with its roles, and compares the list with the code and with both of the manual's tables. It was written with the fix, and not run without it.

**Cost** A job that scored with a loader's key needs an analyst's token.
