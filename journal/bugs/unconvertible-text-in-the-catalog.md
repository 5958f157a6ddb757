# Text with no form in UTF-8 stopped capture, or failed the application's DDL

**Found by** an independent tester (a model), on sources in other encodings.

**How it showed.** In `SQL_ASCII`, any role could set its own `search_path` to a Latin-1 name, and capture then stopped every few seconds. A default, label, bound or column name with such a byte made its DDL fail inside our event trigger.

**Cause.** Two places converted text without asking whether that can be done.

**Fix.** Such a search path finds nothing, and any other such setting is unknown. A description that cannot be converted is replaced by notices that close its table, which capture then refuses by name.

**Tests.** `EncodingsTest.aSettingWithoutAFormInUtf8StopsNothing` and `ddlWithTextThatHasNoFormInUtf8SucceedsAndClosesOnlyItsTable` fail without it.
