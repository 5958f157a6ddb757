package io.tidewater.objects;

import io.tidewater.base.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The keys under a prefix that have one form. Other programs leave keys there too, such as empty "folder" objects. */
public final class Listing {
    private static final int PAGE = 1000;

    private final Environment environment;
    private final ObjectStore store;
    private final String prefix;
    private final Pattern form;

    /** @param rest a regular expression for what follows the prefix */
    public Listing(Environment environment, ObjectStore store, String prefix, String rest) {
        this.environment = environment;
        this.store = store;
        this.prefix = prefix;
        form = Pattern.compile(Pattern.quote(prefix) + rest);
    }

    public boolean isOwn(String key) {
        return form.matcher(key).matches();
    }

    /** In order, and fewer than the limit only at the end. */
    public List<String> after(String key, int limit) {
        List<String> keys = new ArrayList<>();
        for (String last = key; keys.size() < limit; ) {
            String from = last;
            int wanted = last.equals(key) ? Math.min(PAGE, limit) : PAGE;
            List<ObjectInfo> page = Retries.call(environment, () -> store.list(prefix, from, wanted));
            page.stream()
                    .map(ObjectInfo::key)
                    .filter(this::isOwn)
                    .limit(limit - keys.size())
                    .forEach(keys::add);
            if (page.size() < wanted) {
                break;
            }
            last = page.getLast().key();
        }
        return keys;
    }

    public List<String> all() {
        return after("", Integer.MAX_VALUE);
    }
}
