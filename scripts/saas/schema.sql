-- A subscription service with product analytics: thirty days of events, host readings and payments.
CREATE TABLE accounts (id int PRIMARY KEY, name text NOT NULL, plan text NOT NULL, country text, seen_at timestamptz);
CREATE TABLE events (
  id bigserial PRIMARY KEY, project int NOT NULL, account int NOT NULL, visitor int NOT NULL, kind text NOT NULL,
  browser text, status smallint NOT NULL, millis int, at timestamptz NOT NULL DEFAULT now());
CREATE TABLE readings (id bigserial PRIMARY KEY, host text NOT NULL, cpu float8, at timestamptz NOT NULL DEFAULT now());
CREATE TABLE payments (
  id bigserial PRIMARY KEY, account int NOT NULL, state text NOT NULL, amount numeric(12,2) NOT NULL, fee numeric,
  paid_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE payment_lines (payment bigint, n int, product int NOT NULL, seats int NOT NULL, price numeric(10,2) NOT NULL, PRIMARY KEY (payment, n));

CREATE FUNCTION pick(n int) RETURNS int LANGUAGE sql AS 'SELECT floor(random() * n)::int';
CREATE PROCEDURE traffic(visits int, span interval) LANGUAGE sql AS $$
  INSERT INTO events (project, account, visitor, kind, browser, status, millis, at)
    SELECT pick(20), pick(5000), pick(20000), 'k' || pick(12), 'b' || pick(5), CASE pick(30) WHEN 0 THEN 500 ELSE 200 END,
      pick(900), now() - span * (1 - n::float8 / visits) FROM generate_series(1, visits) n;
  INSERT INTO readings (host, cpu, at)
    SELECT 'h' || pick(50), random() * 100, now() - span * (1 - 4.0 * n / visits) FROM generate_series(1, visits / 4) n;
  WITH paid AS (
    INSERT INTO payments (account, state, amount, fee, paid_at)
      SELECT pick(5000), 'paid', pick(50000) / 100.0, round(random()::numeric, 1 + pick(3)), now() - span * (1 - 8.0 * n / visits)
      FROM generate_series(1, visits / 8) n RETURNING id)
  INSERT INTO payment_lines SELECT id, n, pick(40), 1 + pick(9), pick(9000) / 100.0 FROM paid, generate_series(1, 2) n;
$$;
INSERT INTO accounts SELECT n, 'Account ' || n, 'plan' || pick(4), 'c' || pick(30) FROM generate_series(0, 4999) n;
