-- An import of old shipments, whose numbers no writer uses.
BEGIN;
INSERT INTO shipments
SELECT s.* FROM generate_series(1, :rows / 24) n,
                make.shipment(-n, :tenants, 'delivered', now() - interval '2 years', now() - interval '2 years') s;
INSERT INTO line_items
SELECT l.* FROM generate_series(1, :rows / 24) n, make.lines(-n, 0, now() - interval '2 years') l;
COMMIT;
