CREATE INDEX ON tickets (workspace_id, created_at);
CREATE INDEX ON tickets (workspace_id, solved_at);
CREATE INDEX ON tickets (workspace_id, state);
CREATE INDEX ON messages (ticket_id, sent_at);
CREATE INDEX ON tickets (created_at);
CREATE INDEX ON messages (sent_at);
CREATE INDEX ON attachments (message_id);
CREATE INDEX ON page_views (workspace, viewed_at);
CREATE INDEX ON page_views (viewed_at);
