package io.tidewater.source.lock;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Locks on table names: shared to read or write rows, exclusive for DDL. Locking the name and not the table also orders
 * the creation and renaming of tables. A waiting exclusive request holds back newcomers, so that traffic cannot starve
 * it.
 */
public final class TableLocks {
    private final ConcurrentHashMap<String, NameLock> locks = new ConcurrentHashMap<>();

    public void acquire(String name, boolean exclusive, Locker locker) throws DeadlockException {
        while (true) {
            NameLock lock = locks.get(name);
            if (lock != null && !exclusive && lock.tryShare(locker)) {
                return;
            }
            lock = locks.computeIfAbsent(name, NameLock::new);
            Request request = new Request(lock, locker, exclusive);
            synchronized (lock) {
                if (lock.retired) {
                    continue;
                }
                lock.uncontested = false;
                // A holder must not queue behind those who are waiting for it.
                request.yields = lock.queue.isEmpty() || !lock.holders.contains(locker);
                lock.queue.add(request);
                if (request.tryAcquire()) {
                    return;
                }
            }
            try {
                locker.await(request);
                return;
            } catch (DeadlockException | RuntimeException e) {
                lock.withdraw(request);
                throw e;
            }
        }
    }

    public void release(String name, Locker locker) {
        NameLock lock = locks.get(name);
        if (lock != null) {
            lock.release(locker);
        }
    }

    private final class NameLock {
        final String name;
        final Set<Locker> holders = ConcurrentHashMap.newKeySet();
        final List<Request> queue = new ArrayList<>();

        @Nullable
        Locker exclusiveHolder;

        boolean retired;
        /**
         * While nobody waits or has it exclusively, sharers come and go without the monitor, for which every transaction
         * would otherwise queue. They change the holders and then read this. Others clear this and then read the holders.
         */
        volatile boolean uncontested;

        NameLock(String name) {
            this.name = name;
        }

        /** The locker does not hold it yet. */
        boolean tryShare(Locker locker) {
            if (!uncontested) {
                return false;
            }
            holders.add(locker);
            if (uncontested) {
                return true;
            }
            release(locker);
            return false;
        }

        void release(Locker locker) {
            holders.remove(locker);
            if (!uncontested) {
                synchronized (this) {
                    if (locker.equals(exclusiveHolder)) {
                        exclusiveHolder = null;
                    }
                    changed();
                }
            }
        }

        synchronized void withdraw(Request request) {
            queue.remove(request);
            changed();
        }

        private void changed() {
            uncontested = false;
            queue.forEach(request -> request.locker.wake());
            // The set's size is only an estimate while it changes.
            if (queue.isEmpty() && !holders.iterator().hasNext()) {
                retired = true;
                locks.remove(name, this);
            }
            reopen();
        }

        private void reopen() {
            uncontested = queue.isEmpty() && exclusiveHolder == null && !retired;
        }
    }

    private static final class Request implements Locker.Wait {
        final NameLock lock;
        final Locker locker;
        final boolean exclusive;
        volatile boolean yields;

        Request(NameLock lock, Locker locker, boolean exclusive) {
            this.lock = lock;
            this.locker = locker;
            this.exclusive = exclusive;
        }

        @Override
        public boolean tryAcquire() {
            synchronized (lock) {
                if (!holders().isEmpty() || !queuedAhead().isEmpty()) {
                    return false;
                }
                lock.queue.remove(this);
                lock.holders.add(locker);
                if (exclusive) {
                    lock.exclusiveHolder = locker;
                }
                lock.reopen();
                return true;
            }
        }

        @Override
        public Collection<Locker> holders() {
            synchronized (lock) {
                if (!exclusive && lock.exclusiveHolder == null) {
                    return List.of();
                }
                return lock.holders.stream()
                        .filter(other -> !other.equals(locker))
                        .toList();
            }
        }

        @Override
        public Collection<Locker> queuedAhead() {
            synchronized (lock) {
                int place = lock.queue.indexOf(this);
                if (!yields || place <= 0) {
                    return List.of();
                }
                return lock.queue.subList(0, place).stream()
                        .filter(ahead -> ahead.exclusive || exclusive)
                        .map(ahead -> ahead.locker)
                        .toList();
            }
        }

        @Override
        public void jumpQueue() {
            yields = false;
        }
    }
}
