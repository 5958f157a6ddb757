-- A help desk as an ORM lays it out: random keys, enums, JSON, numerics without a scale, and a partitioned table.
CREATE TYPE ticket_state AS ENUM ('new', 'open', 'pending', 'solved', 'closed');
CREATE TABLE workspaces (id uuid PRIMARY KEY, slug varchar(60) NOT NULL, plan text NOT NULL, zone text NOT NULL, created_at timestamptz NOT NULL);
CREATE TABLE agents (workspace_id uuid, number int, name varchar(100) NOT NULL, team text, hourly_rate numeric NOT NULL,
  PRIMARY KEY (workspace_id, number));
CREATE TABLE channels (code text PRIMARY KEY, label text NOT NULL, is_live boolean NOT NULL);
CREATE TABLE tickets (id uuid PRIMARY KEY, workspace_id uuid NOT NULL, agent int, channel text NOT NULL, state ticket_state NOT NULL,
  priority smallint NOT NULL, subject text NOT NULL, requester varchar(200) NOT NULL, tags text[] NOT NULL, fields jsonb NOT NULL,
  rating int, created_at timestamptz NOT NULL, solved_at timestamptz, deleted_at timestamptz);
CREATE TABLE messages (id uuid PRIMARY KEY, ticket_id uuid NOT NULL, from_agent boolean NOT NULL, body text NOT NULL,
  minutes numeric, sentiment float8, sent_at timestamptz NOT NULL);
CREATE TABLE attachments (id uuid PRIMARY KEY, message_id uuid NOT NULL, mime text NOT NULL, bytes bigint NOT NULL);
CREATE TABLE page_views (id bigint, workspace varchar(60) NOT NULL, path text NOT NULL, visitor uuid NOT NULL, seconds int,
  viewed_at timestamp NOT NULL, PRIMARY KEY (id)) PARTITION BY HASH (id);
CREATE TABLE page_views_0 PARTITION OF page_views FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE page_views_1 PARTITION OF page_views FOR VALUES WITH (MODULUS 2, REMAINDER 1);

CREATE FUNCTION workspace_key(tenant text) RETURNS uuid LANGUAGE sql IMMUTABLE RETURN md5('workspace ' || tenant)::uuid;
CREATE FUNCTION viewer() RETURNS uuid LANGUAGE sql STABLE RETURN workspace_key(nullif(current_setting('app.tenant', true), ''));
CREATE FUNCTION hours(span interval) RETURNS float8 LANGUAGE sql IMMUTABLE RETURN extract(epoch FROM span)::float8 / 3600;
CREATE VIEW kept_tickets WITH (security_invoker) AS SELECT * FROM tickets WHERE deleted_at IS NULL;
