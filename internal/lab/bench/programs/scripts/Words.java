import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.concurrent.Executors;

/** A service that counts the different words of a text for each request. Arguments: the port, the threads and the text's file. */
class Words {
    public static void main(String[] args) throws Exception {
        var lines = Files.readAllLines(Path.of(args[2]));
        var server = HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0])), 1024);
        server.setExecutor(Executors.newFixedThreadPool(Integer.parseInt(args[1])));
        server.createContext("/", exchange -> {
            var counts = new HashMap<String, Integer>();
            for (var line : lines) {
                for (var word : line.split(" ")) {
                    if (!word.isEmpty()) counts.merge(word, 1, Integer::sum);
                }
            }
            var words = counts.keySet().toArray(new String[0]);
            Arrays.sort(words);
            exchange.getResponseHeaders().set("Words", Integer.toString(words.length));
            exchange.sendResponseHeaders(200, -1);
            exchange.getRequestBody().close();
            exchange.close();
        });
        server.start();
    }
}
