CREATE ROLE portal LOGIN;
GRANT SELECT ON workspaces, agents, channels, tickets, messages, attachments, page_views, kept_tickets TO portal;

ALTER TABLE workspaces ENABLE ROW LEVEL SECURITY;
ALTER TABLE agents ENABLE ROW LEVEL SECURITY;
ALTER TABLE tickets ENABLE ROW LEVEL SECURITY;
ALTER TABLE messages ENABLE ROW LEVEL SECURITY;
ALTER TABLE attachments ENABLE ROW LEVEL SECURITY;
ALTER TABLE page_views ENABLE ROW LEVEL SECURITY;

CREATE POLICY tenant ON workspaces TO portal USING (id = viewer());
CREATE POLICY tenant ON agents TO portal USING (workspace_id = viewer());
CREATE POLICY tenant ON tickets TO portal USING (workspace_id = (SELECT viewer()));
CREATE POLICY tenant ON messages TO portal USING (ticket_id IN (SELECT id FROM tickets));
CREATE POLICY tenant ON attachments TO portal USING (EXISTS (SELECT FROM messages m WHERE m.id = message_id));
CREATE POLICY tenant ON page_views TO portal USING (workspace = 'desk-' || current_setting('app.tenant'));
