package io.tidewater.pgsql.type;

/** How PostgreSQL's catalog knows a type. */
public interface TypeIdentity {
    int oid();

    /** The id of the type of its arrays; 0 if there is none. */
    int arrayOid();

    /** {@code pg_type.typname}, such as {@code int4}. */
    String typeName();

    /** The name that {@code format_type} and error messages use, such as {@code integer}. */
    String sqlName();

    /** The bytes of each value, or -1 if that varies or is not known. */
    int size();

    /** What stands between the elements in the text of its arrays. */
    default char delimiter() {
        return this == PrintedType.BOX ? ';' : ',';
    }
}
