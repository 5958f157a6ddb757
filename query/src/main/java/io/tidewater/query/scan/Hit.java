package io.tidewater.query.scan;

import io.tidewater.query.view.Group;

/** The visible rows of one group that pass a filter: at least one, ascending. */
record Hit(Group group, int[] rows) {}
