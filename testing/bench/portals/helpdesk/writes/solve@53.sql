SELECT last_value AS newest FROM make.numbers \gset
\set n :newest - random_exponential(0, :newest - 1, 6)
UPDATE tickets SET state = 'solved', solved_at = now(), rating = 1 + :n % 5, agent = 1 + :n % 5 WHERE id = make.key('ticket', :n);
