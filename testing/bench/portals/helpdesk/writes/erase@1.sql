SELECT last_value AS newest FROM make.numbers \gset
\set n random(1, :newest)
WITH t AS (DELETE FROM tickets WHERE id = make.key('ticket', :n) RETURNING 1)
DELETE FROM messages USING t WHERE id = ANY (ARRAY(SELECT make.key('message', :n * 32 + i) FROM generate_series(1, 11) i));
