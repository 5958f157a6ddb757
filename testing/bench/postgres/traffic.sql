-- Kestrel's three large tables, and a procedure that writes them faster than clients could.
CREATE TABLE IF NOT EXISTS shipments (
  shipment_id bigint PRIMARY KEY,
  customer_id integer NOT NULL,
  depot_id integer NOT NULL,
  region text NOT NULL,
  service_level text NOT NULL,
  status text NOT NULL,
  origin text NOT NULL,
  destination text NOT NULL,
  tracking_code text NOT NULL,
  weight_kg numeric(10, 2) NOT NULL,
  booked_at timestamptz NOT NULL,
  updated_at timestamptz NOT NULL
);

CREATE TABLE IF NOT EXISTS line_items (
  shipment_id bigint,
  line_no integer,
  sku text NOT NULL,
  category text NOT NULL,
  description text NOT NULL,
  quantity integer NOT NULL,
  unit_price numeric(10, 2) NOT NULL,
  amount numeric(14, 2) NOT NULL,
  weight_kg numeric(10, 2) NOT NULL,
  updated_at timestamptz NOT NULL,
  PRIMARY KEY (shipment_id, line_no)
);

CREATE TABLE IF NOT EXISTS invoices (
  shipment_id bigint PRIMARY KEY,
  invoice_no text NOT NULL,
  customer_id integer NOT NULL,
  terms text NOT NULL,
  subtotal numeric(16, 2) NOT NULL,
  tax numeric(16, 2) NOT NULL,
  total numeric(16, 2) NOT NULL,
  issued_at timestamptz NOT NULL,
  due_at timestamptz NOT NULL,
  updated_at timestamptz NOT NULL
);

CREATE TABLE IF NOT EXISTS beats (id integer PRIMARY KEY, at float8);

-- Lines are drawn from here, since computing each would cost more than storing it.
CREATE UNLOGGED TABLE IF NOT EXISTS stock AS
SELECT n, 'SKU-' || (100000 + s) AS sku, 'category ' || s % 50 AS category, 'Pallet of assorted goods ' || s AS description, 1 + s % 9 AS quantity,
  (s / 100.0)::numeric(10, 2) AS unit_price, (s / 20.0)::numeric(14, 2) AS amount, (s % 977 / 10.0)::numeric(10, 2) AS weight_kg
FROM (SELECT n, (power(random(), 3) * 50000)::int FROM generate_series(1, 20000) n) drawn (n, s);

CREATE INDEX IF NOT EXISTS stock_n ON stock (n);

-- Each commit books, amends or cancels a run of shipments, in Kestrel's proportions. Each writer has its own ids.
CREATE OR REPLACE PROCEDURE traffic (writer bigint, rows_per_second float8, seconds float8, run integer, INOUT written bigint DEFAULT 0) LANGUAGE plpgsql AS $$
DECLARE
  start timestamptz := clock_timestamp();
  base bigint := writer << 40;
  next bigint := base;
  low bigint;
  kind float8;
  lines bigint;
  heads bigint;
  elapsed float8 := 0;
  first integer;
BEGIN
  WHILE elapsed < seconds LOOP
    kind := random();
    low := greatest(base, next - run - (random() * 5000)::bigint);
    IF kind < 0.65 THEN
      first := 1 + (random() * 19900)::int;
      INSERT INTO shipments SELECT id, id * 7919 % 100000, id % 500, 'region ' || id % 20, 'standard', 'booked', 'Port ' || id % 311, 'Town ' || id % 997,
        'KF' || id, id % 9973 / 10.0, now(), now() FROM generate_series(next, next + run - 1) id;
      INSERT INTO line_items SELECT id, n - first + 1, sku, category, description, quantity, unit_price, amount, weight_kg, now()
      FROM generate_series(next, next + run - 1) id, stock WHERE n BETWEEN first AND first + 4 + first % 36 ORDER BY 1, 2;
      GET DIAGNOSTICS lines = ROW_COUNT;
      INSERT INTO invoices SELECT id, 'INV-' || id, id * 7919 % 100000, 'net 30 days, by bank transfer', id % 99991, id % 9973, id % 99991 + id % 9973,
        now(), now() + '30 days', now() FROM generate_series(next, next + run - 1) id;
      next := next + run;
    ELSIF kind < 0.98 THEN
      UPDATE shipments SET status = 'in transit', updated_at = now() WHERE shipment_id BETWEEN low AND low + run - 1;
      UPDATE line_items SET amount = amount + 1, updated_at = now() WHERE shipment_id BETWEEN low AND low + run - 1;
      GET DIAGNOSTICS lines = ROW_COUNT;
      UPDATE invoices SET subtotal = subtotal + 1, total = total + 1, updated_at = now() WHERE shipment_id BETWEEN low AND low + run - 1;
    ELSE
      DELETE FROM shipments WHERE shipment_id BETWEEN low AND low + run - 1;
      DELETE FROM line_items WHERE shipment_id BETWEEN low AND low + run - 1;
      GET DIAGNOSTICS lines = ROW_COUNT;
      DELETE FROM invoices WHERE shipment_id BETWEEN low AND low + run - 1;
    END IF;
    GET DIAGNOSTICS heads = ROW_COUNT;
    written := written + lines + 2 * heads;
    COMMIT;
    elapsed := extract(epoch FROM clock_timestamp() - start);
    IF written / rows_per_second > elapsed THEN PERFORM pg_sleep(written / rows_per_second - elapsed); END IF;
  END LOOP;
END $$;
