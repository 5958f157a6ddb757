SELECT last_value AS newest FROM make.numbers \gset
\set n random(1, :newest)
\set tenant random(1, :tenants)
UPDATE tickets SET workspace_id = workspace_key((:tenant)::text) WHERE id = make.key('ticket', :n);
