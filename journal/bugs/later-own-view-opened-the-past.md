# A later view of the owner's opened what had been replaced

**Found by** a model, as a lead, and repeated on a cluster.

**How it showed.** A user had a schema's grant. The source replaced a view with a secret constant, and the mirror's owner then made a view of it in that schema. Under `tidewater.as_of` the user read the old constant.

**Cause.** A read of a former definition is served if the grants of its position allowed it. Such a view works as a grant, and holds at every position.

**Fix.** Through such a view, what has been replaced or dropped is held back.

**Not chosen.** Dating each view needs a new stored field, and dbt makes its views anew at each run.

**Test.** `AsOfIT.aLaterViewInAGrantedSchemaLendsNothingThatWasReplacedBeforeIt`.

**Cost.** An older view's readers are held back too, in `applied` until apply has passed that change.
