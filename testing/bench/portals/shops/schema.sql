-- A platform for shops. Tenants are texts, and users reach them through memberships.
CREATE TABLE shops (slug text PRIMARY KEY, name text NOT NULL, currency char(3) NOT NULL);
CREATE TABLE staff (user_id uuid, shop text, role text NOT NULL, PRIMARY KEY (user_id, shop));
-- A product without a shop is in every shop's catalogue.
CREATE TABLE products (id bigint PRIMARY KEY, shop text, title text NOT NULL, price numeric(10,2) NOT NULL, traits jsonb NOT NULL);
CREATE TABLE orders (id text PRIMARY KEY, shop text NOT NULL, buyer uuid NOT NULL, state text NOT NULL, total numeric(12,2) NOT NULL,
  details jsonb NOT NULL, placed_at timestamptz NOT NULL);
CREATE TABLE order_lines (id bigint PRIMARY KEY, order_id text NOT NULL, product_id bigint NOT NULL, quantity int NOT NULL, cents int NOT NULL);
CREATE TABLE refunds (id uuid PRIMARY KEY, line_id bigint NOT NULL, reason text NOT NULL, cents int NOT NULL);
CREATE TABLE payments (shop text, number bigint, order_id text NOT NULL, method text NOT NULL, cents int NOT NULL, paid_at timestamptz NOT NULL,
  PRIMARY KEY (shop, number));
CREATE TABLE reviews (id bigint PRIMARY KEY, shop text NOT NULL, stars smallint NOT NULL, body text NOT NULL, written_at timestamptz NOT NULL);
CREATE TABLE visits (id bigint PRIMARY KEY, shop text NOT NULL, visitor uuid NOT NULL, event jsonb NOT NULL, seen_at timestamptz NOT NULL);
CREATE TABLE parcels (id bigint PRIMARY KEY, shop text NOT NULL, carrier text NOT NULL, sent_at timestamptz NOT NULL, arrived_at timestamptz);
CREATE TABLE mails (id bigint PRIMARY KEY, shop text NOT NULL, campaign int NOT NULL, opened boolean NOT NULL, sent_at timestamptz NOT NULL);

CREATE FUNCTION viewer() RETURNS uuid LANGUAGE sql STABLE RETURN md5('user ' || nullif(current_setting('app.tenant', true), ''))::uuid;
CREATE FUNCTION works_at(slug text) RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public
  AS $$ SELECT EXISTS (SELECT FROM staff WHERE user_id = viewer() AND shop = slug) $$;
CREATE FUNCTION own_shops() RETURNS SETOF text LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public
  AS $$ SELECT shop FROM staff WHERE user_id = viewer() $$;
CREATE FUNCTION is_support() RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public
  AS $$ SELECT EXISTS (SELECT FROM staff WHERE user_id = viewer() AND role = 'support') $$;
