package io.tidewater.query.shed;

import java.util.Set;

/** A sign that a node is slow whatever its clients ask. How long their queries take is none, since that is up to them. */
enum Symptom {
    PROCESSOR("it gets too little processor time"),
    DISK("its disk is slow"),
    /** The probe is late, though the cache is not. Any burst of writes does that. */
    SYNC("its disk is busy"),
    /** Nodes that share a busy machine are all slow, but only those with clients notice. */
    BUSY("its processors are busy"),
    NETWORK("its calls to the other query nodes are slow"),
    BEHIND("it is behind the other query nodes");

    /** These come of load, so they only keep a node from covering for another. */
    static final Set<Symptom> OF_LOAD = Set.of(SYNC, BUSY);

    final String text;

    Symptom(String text) {
        this.text = text;
    }
}
