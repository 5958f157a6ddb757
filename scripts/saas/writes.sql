\set account random(0, 4999)
\set back random(0, 20000)
CALL traffic(40, '0');
UPDATE accounts SET seen_at = now(), plan = CASE WHEN :back < 100 THEN 'plan' || :back % 4 ELSE plan END WHERE id = :account;
UPDATE payments SET state = 'refunded' WHERE id = (SELECT max(id) - :back FROM payments);
