WITH n AS (SELECT nextval('make.numbers') AS n),
     t AS (INSERT INTO tickets SELECT made.* FROM n, make.ticket(n, :tenants, now()) made),
     m AS (INSERT INTO messages SELECT made.* FROM n, make.messages(n, now()) made),
     a AS (INSERT INTO attachments SELECT made.* FROM n, make.attachments(n) made)
INSERT INTO page_views SELECT made.* FROM n, make.views(n, :tenants, now()) made;
