SELECT last_value AS newest FROM make.numbers \gset
\set n random(:newest - :newest / 10, :newest)
WITH o AS (UPDATE orders SET state = 'sent', details = details || '{"packed": true}' WHERE id = make.order_id(:n))
UPDATE parcels SET arrived_at = now() WHERE id = :n;
