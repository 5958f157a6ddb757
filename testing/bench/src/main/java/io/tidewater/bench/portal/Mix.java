package io.tidewater.bench.portal;

import io.tidewater.bench.Zipf;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The templates of tenants or of analysts. The earlier one comes in the list, the more often it is drawn. */
final class Mix {
    private final List<Template> usual;
    private final List<Template> novel;
    private final Zipf popularity;
    private final double novelShare;

    Mix(List<Template> templates, double novelShare) {
        this.novelShare = novelShare;
        usual = templates.stream().filter(template -> !template.isNovel()).toList();
        novel = templates.stream().filter(Template::isNovel).toList();
        popularity = new Zipf(Math.max(1, usual.size()), 0.9);
    }

    /** So many different ones, or all if there are fewer. */
    Set<Template> draw(int count, RandomGenerator random) {
        Set<Template> drawn = new LinkedHashSet<>();
        for (int size = 0; size < Math.min(count, usual.size()); size++) {
            boolean isNovel = random.nextDouble() < novelShare && !drawn.containsAll(novel);
            while (drawn.size() == size) {
                drawn.add(
                        isNovel
                                ? novel.get(random.nextInt(novel.size()))
                                : usual.get(popularity.rank(random.nextLong())));
            }
        }
        return drawn;
    }
}
