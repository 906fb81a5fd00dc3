# The audit's results

`sudo make audit` sets Ferry against [the frozen list of promises](promise-list.md). The results of the runs after 4cce483 go here.
