# The pages hid a group's other runs

**Found by** a tester of the pages, a model, in a browser.

**Showed as** Without a schedule the day's list had no tab. After a cancel the others went on unseen.

**Cause** Tabs were only for standing questions, and a run's page ignored its group.

**Fix** The status has `otherQuestions`, from the last 50 runs of the operator and the bank itself. A run's page names the rest of its group, and warns of one that goes on.

**Test** `CasesPageTest.listsThatWereAskedTogetherHaveTabsAndNameEachOther` and `cancellingOneRunOfAGroupTellsOfTheOthers`.
