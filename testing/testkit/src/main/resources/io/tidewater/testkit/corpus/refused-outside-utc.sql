-- Refused in addition, in any time zone but UTC.
SELECT to_char(at, 'HH24:MI TZ') FROM events
