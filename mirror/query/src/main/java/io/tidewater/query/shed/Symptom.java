package io.tidewater.query.shed;

/** A sign that a node is slow whatever its clients ask. How long their queries take is none, since that is up to them. */
enum Symptom {
    PROCESSOR("it gets too little processor time"),
    DISK("its disk is slow"),
    /** The probe is late, though the cache is not. Any burst of writes does that, so it only keeps a node from covering for another. */
    SYNC("its disk is busy"),
    NETWORK("its calls to the other query nodes are slow"),
    BEHIND("it is behind the other query nodes");

    final String text;

    Symptom(String text) {
        this.text = text;
    }
}
