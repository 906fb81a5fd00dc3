// Package load is the programs that run inside the guests of `ferry bench guests`.
//
// The servers that they drive are real, but the loads and the data are invented: keys follow
// Zipf's law, and a record is random identifiers and English prose. Once a load is under way it
// answers the lab's service protocol with its count of requests, which shows that it keeps up.
package load

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/standin/service"
)

// Verb is the hidden verb that must call Run.
const Verb = "lab-load"

const (
	httpAddr  = "127.0.0.1:8080"
	redisAddr = "127.0.0.1:6379"
	redisKeys = 500_000
)

// Run is one of the programs. It returns only if it fails.
func Run(program, argument string) error {
	number, err := strconv.Atoi(argument)
	if err != nil {
		return err
	}
	corpus, err := os.ReadFile(os.Getenv("CORPUS"))
	if err != nil {
		return err
	}
	switch prose := Prose(corpus); program {
	case "serve-http":
		return serveHTTP(prose, number)
	case "ask-http":
		return askHTTP(number)
	case "ask-redis":
		return askRedis(prose, number)
	case "watch-postgres":
		return watchPostgres()
	}
	return fmt.Errorf("there is no load named %q", program)
}

// Prose is some megabytes of English.
type Prose string

// Some returns a piece of it.
func (p Prose) Some(length int) string {
	return strings.Clone(string(p[rand.IntN(len(p)-length):][:length]))
}

// Identifier returns 128 random bits as text.
func Identifier() string { return fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64()) }

// zipf picks one of so many keys. Its exponent is 1, and its ranks are scattered over the keys.
func zipf(keys int) int {
	const scatter = 2654435761
	return int(math.Exp(rand.Float64()*math.Log(float64(keys)))) * scatter % keys
}

type item struct {
	ID    int    `json:"id"`
	UUID  string `json:"uuid"`
	Time  int64  `json:"ts"`
	User  string `json:"user"`
	Score int    `json:"score"`
	Text  string `json:"text"`
}

func newItem(prose Prose, id int) *item {
	return &item{id, Identifier(), time.Now().UnixMilli() - rand.Int64N(1e9), "user" + strconv.Itoa(rand.IntN(1e6)), rand.IntN(1e4), prose.Some(80 + rand.IntN(200))}
}

// answerWith answers the service protocol with a count, for as long as the program runs.
func answerWith(count func() uint64) {
	conn, err := net.ListenPacket("udp", fmt.Sprint(":", service.Port))
	if err != nil {
		log.Fatal(err)
	}
	Widen(conn.(*net.UDPConn))
	message := make([]byte, service.MaxSize)
	for {
		length, client, _ := conn.ReadFrom(message)
		if request, err := service.ParseRequest(message[:length]); err == nil {
			service.Reply{ID: request.ID, Value: count()}.Put(message)
			_, _ = conn.WriteTo(message[:length], client) // the client asks again
		}
	}
}

// serveHTTP answers each request with 100 items of its cache, and replaces one. It is
// Service.java in Go.
func serveHTTP(prose Prose, items int) error {
	var mu sync.Mutex
	cache := map[string]*item{}
	key := func(id int) string { return "item:" + strconv.Itoa(id) }
	for id := range items {
		cache[key(id)] = newItem(prose, id)
	}
	file, err := os.Create("/var/log/access")
	if err != nil {
		return err
	}
	access := log.New(file, "", log.LstdFlags|log.Lmicroseconds)
	return http.ListenAndServe(httpAddr, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		var chosen []item
		for range 100 {
			chosen = append(chosen, *cache[key(zipf(items))])
		}
		id := zipf(items)
		cache[key(id)] = newItem(prose, id)
		err := json.NewEncoder(w).Encode(chosen)
		access.Printf("%s GET %s error=%v request=%s agent=%q", r.RemoteAddr, r.URL, err, Identifier(), r.UserAgent())
	}))
}

func askHTTP(perSecond int) error {
	var answered atomic.Uint64
	for range time.Tick(time.Second / time.Duration(perSecond)) {
		response, err := http.Get(fmt.Sprintf("http://%s/items?page=%d", httpAddr, rand.IntN(1e5)))
		if err != nil {
			continue // the server is still filling its cache
		}
		_, err = io.Copy(io.Discard, response.Body)
		response.Body.Close()
		if err == nil && answered.Add(1) == 1 {
			go answerWith(answered.Load)
		}
	}
	return nil
}

// askRedis fills the server, and then makes one write to every nineteen reads.
func askRedis(prose Prose, perSecond int) error {
	conn, err := net.Dial("tcp", redisAddr)
	for err != nil {
		time.Sleep(time.Second)
		conn, err = net.Dial("tcp", redisAddr)
	}
	go func() { _, _ = io.Copy(io.Discard, conn) }() // a failure shows in the writes too
	out := bufio.NewWriterSize(conn, 1<<16)
	set := func(id int) {
		r := newItem(prose, id)
		value := fmt.Sprintf(`{"id":%d,"uuid":"%s","ts":%d,"user":"%s","score":%d,"text":"%s"}`, id, r.UUID, r.Time, r.User, r.Score, r.Text)
		fmt.Fprintf(out, "*3\r\n$3\r\nSET\r\n$13\r\nitem:%08d\r\n$%d\r\n%s\r\n", id, len(value), value)
	}
	for id := range redisKeys {
		set(id)
	}
	var asked atomic.Uint64
	go answerWith(asked.Load)
	const ticksPerSecond = 20
	for range time.Tick(time.Second / ticksPerSecond) {
		for range perSecond / ticksPerSecond {
			if id := zipf(redisKeys); rand.IntN(20) == 0 {
				set(id)
			} else {
				fmt.Fprintf(out, "*2\r\n$3\r\nGET\r\n$13\r\nitem:%08d\r\n", id)
			}
			asked.Add(1)
		}
		if err := out.Flush(); err != nil {
			return err
		}
	}
	return nil
}

// watchPostgres only counts, and seldom: the load is pgbench's.
func watchPostgres() error {
	var commits atomic.Uint64
	go answerWith(commits.Load)
	for ; ; time.Sleep(time.Minute) {
		var count uint64
		out, err := exec.Command("/opt/pg/bin/psql", "-Atc", "select sum(xact_commit) from pg_stat_database").Output()
		if err == nil {
			_, err = fmt.Sscan(string(out), &count)
		}
		if err != nil {
			return err
		}
		commits.Store(count)
	}
}

// Widen lets a socket hold all the datagrams of a pause, which come at once. It otherwise holds about 200.
func Widen(conn *net.UDPConn) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 4<<20) }) // root may
	}
}
